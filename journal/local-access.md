# What an arriving file gets besides its bytes

**Problem.** A download is written in `.cranny/staging` and renamed, and a rename changes no group, access list or attribute. So a colleague's edit
stripped all three and kept the nine bits. With an access list the group bits are its mask, so a file for one account became one for the whole primary group.
New files missed their directory's group and default list, took those of the folder's top instead, and ignored the umask.

| option | why not |
|---|---|
| stage beside the target | partial plaintext lies among the user's files, and recovery relies on one staging directory. It does nothing for replaced files |
| `O_TMPFILE` in the target, as a template | exact, but a second inode for every file, and most network and FUSE disks lack it |
| set them after the rename | the file is open to the wrong people for a moment, and for good after a kill |
| **work them out, and set them before the flush** | chosen. `arriving-files-miss-local-access` compares the result with a file that the kernel makes |

Every fetch, merge, restore and database passes `Staged::finish`, so that is the one place. A `chgrp` or `setfacl` during the download changes the old
file's stamp, which already starts the fetch over.

**Which file it takes after** is its document's, not its path's, or a swap would exchange two files' readers. A conflict copy and a database's log are new names,
but hold the same secrets, so they take after the original and the main file.

**The nine bits** became a ceiling. Applying a version's mode as it is would undo the umask at the first edit. Applying the umask at every edit would take
the group's write bit from a file that its user had given one. So a file loses what its version lacks, and gains only what the version gained and the directory allows.
The cost is that `chmod g+w` does not reach a colleague whose umask is 022. A save sends the version's mode back unless the user has changed the file's, as before.

**Folders stay private** unless their parent has a default list or the set-group-id bit. Their modes do not sync, so the umask alone would open a colleague's
0700 folder of 0644 files to every account.

**Left.** A user outside the old file's group cannot give it that group, so the group and others get only what both had. New files do not get SELinux labels,
NFSv4 inheritance or `grpid` from their own directory. A file that was evicted or deleted comes back as a new one, as does a database after a kill between its stages.

## A file that is moved over another

Two local files then have a claim. The moved one's settings always won, so a colleague's `mv draft sources.txt` stripped that file's list. Letting the
replaced one always win would strip a private draft's. So the replaced file's owner, group and list win if they differ from what its
directory hands down, and the attributes of both are kept. Such a file is copied instead of renamed, since only a staged one can be fitted out of sight.
