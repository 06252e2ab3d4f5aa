# Over HTTP/1.0, a download that was cut short passed for the whole window

**How it showed.** The base was killed during a download, or the reader paused while four others waited. `curl
--http1.0` exited 0 with 2,687 of 57,600 rows, marked `complete`. Proxies often speak HTTP/1.0 to what is behind them.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Only the lack of the last chunk told of the cut, and HTTP/1.0 has no chunks.

**Fix.** Such a download has a `Content-Length`. The file is made once to count its bytes, so no more of it is held in
memory than before.

**Test.**
`tests/serve/test_downloads.py::test_a_client_of_http_1_0_can_tell_a_whole_download_from_one_that_was_cut_short`

**Cost.** Over HTTP/1.0 a download takes twice the processor time, and its first byte waits for the count.

**Tried and failed.** Nothing. A refusal would have ended all downloads behind such a proxy.
