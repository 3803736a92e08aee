# A fork took a saved id

**Found by.** An admission in [an earlier fix](a-thief-changed-the-bytes-of-a-saved-id.md).

**How it showed.** A stolen writer signed one of its manifests again, with other bytes under the same id. The history, `restore` and links gave those, even after `done`.

**Cause.** An id was random, so only the order of a chain chose between two versions, and the thief chose that order.

**Fix.** A file's id is a hash of its version, and the version that fits it keeps it. Where none or both do, `restore` refuses the id and a link to it is not put again. [The options](../forged-data.md#ids).

**Cost.** One hash of a version's record at each save. Earlier releases still go by the chain.

**Tests.** `an_id_keeps_its_bytes_when_a_thief_forks_the_chain_at_its_save` and `a_drawn_id_with_two_contents_is_not_restored_and_each_has_an_id_of_its_own`. The end of a disputed link has no test.
