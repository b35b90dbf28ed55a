# Running out of file descriptors

**Problem.** `tests/integration/deployment/test_descriptor_limit.py` starts each program at every limit from 4 up, and lowers the limit of running nodes.

| Situation | Before | Now |
|---|---|---|
| Creating an event loop, also in `sigedge_open` | `abort()`, in the application's process too | An error that names the cause |
| Connections fill a proxy's table | New phones got no verdict, and no descriptor was left for a trunk or the admin endpoint | A retry hint; trunks reconnect |
| A store's commit needs a new file | It closed the database, could not open it again, and exited | It keeps the database open for reads, and reopens it once descriptors are free |
| No descriptor is free at all | Nothing was logged | An error every second |

**The event loop throws** `std::system_error`, as `std::thread` does in the same constructors. A factory that returns a `Result` would have
needed two-phase construction in every class that owns a thread. `main`, the C API, the admin client and the store's supervisor catch it.

**Refusing early.**

| Option | Verdict |
|---|---|
| Keep one spare descriptor, and close it to accept and refuse | Rejected: another thread can take it, and reconnections still fail |
| Derive each connection limit from `RLIMIT_NOFILE` at startup | Rejected: the numbers of trunks, store links and database files change at run time |
| **Refuse an accepted connection whose descriptor number is among the highest 256** | Chosen. The kernel assigns the lowest free number, so no count is shared between threads |

The admin endpoint is exempt, and has at most 64 connections. The reserve is a quarter of the limit if that is less than 256.

**Limits.** If even the reserve is used up, connections wait in the backlog until phones time out. A client that cannot reopen its UDP socket
after a network change reports only that it is interrupted. Exceeding `fs.epoll.max_user_watches` still aborts, like any lack of memory.
