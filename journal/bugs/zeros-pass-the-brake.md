# Zeros passed the brake

**Found by.** A tester, a model.

**How it showed.** Thirty files that were overwritten with zeros were saved for everyone, from a folder and from a mount.

**Cause.** The brake knew only noise and empty files.

**Fix.** A file whose samples are all zeros counts too, if it has only zeros where the old one's first chunk had more. That spares an edit of a sparse file.

**Cost.** One chunk is read and one hashed for each changed file that looks blank.

**Tests.** [`zeros-pass-the-brake`](../../tests/cases/folder/zeros-pass-the-brake.py), also in a mount, and `zeros_are_held_unless_the_file_was_blank_or_sparse` in `crates/folder`.
