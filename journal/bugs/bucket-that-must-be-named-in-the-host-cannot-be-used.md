# A bucket that must be named in the host cannot be used

**How it showed.** Tencent's and Alibaba's answer to a bucket in the path was called a refused credential, and no option asked for the other form.

**Cause.** Only Amazon was sent the bucket in the host name.

**Fix.** The option `style=host`, which the probe of a new store adds when the store asks for it. A list of providers' domains was rejected: it would change the host that existing links were signed for. So was a switch at run time, since a link is signed with no request.

**Test.** [The case of this name](../../tests/cases/stores/bucket-that-must-be-named-in-the-host-cannot-be-used.py).
