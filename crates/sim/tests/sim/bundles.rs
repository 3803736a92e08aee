//! Small blobs are bundled and logs archived before anyone is revoked, and a move passes their names over.
