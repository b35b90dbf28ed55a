"""Measures how long a Linux TCP peer takes to acknowledge a message that it does not answer.

Stand-alone: /usr/bin/python3 journal/alternatives/0061-tcp-ack-delay.py
"""

import fcntl
import random
import socket
import statistics
import struct
import termios
import time

SEGMENTATIONS = {
    "one segment": lambda message: [message],
    "message, then CRLF": lambda message: [message, b"\r\n"],
    "last byte separately": lambda message: [message[:-1], message[-1:]],
}

for name, split_message in SEGMENTATIONS.items():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        gateway = socket.create_connection(listener.getsockname())
        core = listener.accept()[0]
    for endpoint in (gateway, core):
        endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    delays_ms = []
    for _ in range(100):
        # An answered request, like INVITE, puts the core's socket into delayed-ACK mode.
        gateway.send(bytes(1400))
        core.recv(65536)
        core.send(bytes(400))
        gateway.recv(65536)
        start_time = time.monotonic()
        for segment in split_message(bytes(random.randrange(400, 1200))):
            gateway.send(segment)
            core.recv(65536)
        while struct.unpack("i", fcntl.ioctl(gateway, termios.TIOCOUTQ, bytes(4)))[0]:
            time.sleep(0.0005)
        delays_ms.append(1000 * (time.monotonic() - start_time))
    print(f"{name:22} median {statistics.median(delays_ms):6.2f} ms, max {max(delays_ms):6.2f} ms")
