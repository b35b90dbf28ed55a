# Full pipes, missing instructions and exhausted watches (A15)

## Standard error

A gateway worker that logged into a full pipe stopped, while the main thread still answered `/ready`.

| Option | Verdict |
|---|---|
| `O_NONBLOCK` on descriptor 2 | The flag belongs to the open file description, so it would change the shell's terminal too. No effect on files. |
| `poll` before each write | Races with other writers of the pipe, and does not cover a stalled disk. |
| spdlog's asynchronous logger, dropping the oldest of 1,024 lines | **Chosen.** The next line reports `lost_lines`. |

spdlog's thread pool joins its thread in its destructor, which would turn the stall into a process that never exits. The
logger is leaked, and `atexit` waits for at most 1 s. The cost: lines that are queued at a SIGKILL or an abort are lost.

## No AES-NI

intel-ipsec-mb initializes at first use, so the proxy was ready and aborted at the first phone. Falling back to OpenSSL's
software AES would work, but it needs both backends in one binary, and hides a misconfigured virtual machine behind a slower
proxy. The program now refuses to start, and says which CPU model to select.

## epoll watches

Refusing the descriptor that found no watch looked right, and is what the descriptor limit does. But phones' connections can hold
every watch, and the descriptor that loses is then a trunk or the connection to etcd. There is no way to reserve watches, because
the count is per user and cannot be read. Such a descriptor is polled every 20 ms until it gets a watch. No caller changed.
