"""A console user agent on Debian's Sofia-SIP library, which comes with none.

Usage: sip_sofia_endpoint.py ADDRESS_OF_RECORD CONTACT_URI PROXY_URI
It registers, reads the commands `call URI`, `answer` and `bye`, and prints each event.
"""

import ctypes
import select
import sys

library = ctypes.CDLL("libsofia-sip-ua.so.0")


class Pointer(ctypes.c_void_p):
    """ctypes converts a result to int only if its type is c_void_p itself."""


EventCallback = ctypes.CFUNCTYPE(None, ctypes.c_int, ctypes.c_int, *[Pointer] * 7)


def make_tags(**values: str | int) -> list[object]:
    """Return a tag list, in which each keyword is the name of a tag in the library."""
    arguments: list[object] = []
    for name, value in values.items():
        arguments.append(ctypes.byref(ctypes.c_char.in_dll(library, name)))
        arguments.append(value.encode() if isinstance(value, str) else ctypes.c_long(value))
    return [*arguments, None, None]


def run_endpoint(address_of_record: str, contact_uri: str, proxy_uri: str) -> None:
    for function in (library.su_root_create, library.nua_create, library.nua_handle):
        function.restype = Pointer
    library.nua_event_name.restype = ctypes.c_char_p
    call_handle = None

    def handle_event(event: int, status_code: int, *arguments: Pointer) -> None:
        nonlocal call_handle
        event_name = library.nua_event_name(event).decode()
        if event_name == "nua_i_invite":
            _phrase, _stack, _context, call_handle, *_ = arguments
        print(event_name, status_code, flush=True)

    library.su_init()
    root = library.su_root_create(None)
    callback = EventCallback(handle_event)
    stack = library.nua_create(root, callback, None, *make_tags(
        nutag_url=contact_uri, ntatag_default_proxy=proxy_uri, siptag_from_str=address_of_record,
        nutag_media_enable=0, nutag_outbound="no-validate no-natify",
    ))
    registration = library.nua_handle(stack, None, *make_tags(siptag_to_str=address_of_record))
    library.nua_register(registration, *make_tags())

    with open(sys.stdin.fileno(), "rb", buffering=0) as commands:
        while True:
            library.su_root_step(root, ctypes.c_long(20))
            if not select.select([commands], [], [], 0)[0]:
                continue
            match commands.readline().decode().split():
                case ["call", uri]:
                    call_handle = library.nua_handle(stack, None, *make_tags(siptag_to_str=uri))
                    library.nua_invite(call_handle, *make_tags())
                case ["answer"]:
                    library.nua_respond(call_handle, 200, b"OK", *make_tags())
                case ["bye"]:
                    library.nua_bye(call_handle, *make_tags())
                case _:
                    return


if __name__ == "__main__":
    run_endpoint(*sys.argv[1:])
