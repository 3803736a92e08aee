# Fresh gzip files were held as noise

**Found by.** The tester of the folder, a model.

**How it showed.** Over 20 exports were gzipped anew, or small pictures were moved and touched. The brake held them all.

**Cause.** A packed file was suspect if it had about its old size and none of its old chunks. Any edit does that to a gzip file, and a single chunk was never compared.

**Fix.** A gzip file is sound if it ends with a believable unpacked size. A single chunk is compared too.

**Cost.** Noise behind the start of a gzip file passes once in 64 times.

**Tests.** The case of this name.
