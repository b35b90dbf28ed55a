# Java lost large messages on a path that drops large packets

**Found by** a tester (a model). On a link that silently drops packets of over 1,100 bytes, Java clients lost 10 of 10 requests with a body of 1,200 bytes, and C clients none.

**Cause.** The session moves such a path to TCP and asks for small segments. The binding ignored `max_segment_size`, because Java has no TCP_MAXSEG.

**Fix.** The JNI library sets the option before the channel connects. Java does not expose a channel's descriptor, so the binding binds the channel, and the library finds the socket by its port.
Reading the private field `fdVal` was rejected, because Android restricts such access. Small writes would not do: the kernel merges them, and they do not limit the proxy's segments.

**Cost.** One `getsockname` for each lower descriptor, for each connection. Java on Windows is unchanged.

**Test.** `test_large_request_crosses_a_path_that_drops_large_packets[java]`, which `scripts/test-platforms java` runs, failed without the fix. The tester's Java clients now get every response.
