"""A subscription can outlast the cluster key of its route set."""

from harness.library_phone import LibraryPhone, open_tcp_core
from harness.sip_dialog import get_contact_uri
from harness.sip_socket import complete_transaction
from calls.test_registration_renewal import activate_new_key, change_keys


def test_subscription_gets_notifications_until_a_refresh_tells_it_to_restart(start_cluster):
    cluster = start_cluster(core_transport="tcp")
    with open_tcp_core(cluster) as core, LibraryPhone(cluster) as phone:
        request = phone.make_request("SUBSCRIBE", headers=["Contact: <sip:phone@device.invalid>"])
        subscribe = complete_transaction(phone, core, request)
        route = f"Route: {subscribe.get_value('Record-Route')}"

        def make_refresh(cseq_number):
            refresh = request.replace_text(">\r\nCall-ID", f">;tag=callee\r\n{route}\r\nCall-ID")
            return refresh.replace_text("CSeq: 1", f"CSeq: {cseq_number}")

        def send_notify(target):
            notify = core.make_request("NOTIFY", target, [route])
            core.send_message(notify.replace_text(">\r\nCall-ID", ">;tag=caller\r\nCall-ID"))
            return notify

        old_key_id = activate_new_key(cluster)
        phone.set_credentials()  # Renews the flow.
        new_target = get_contact_uri(complete_transaction(phone, core, make_refresh(2)))
        change_keys(cluster, "remove", old_key_id)
        complete_transaction(phone, core, phone.make_request())

        assert core.receive_message(like=send_notify(get_contact_uri(subscribe))).status_code == 403
        assert phone.receive_message(like=send_notify(new_target)).get_values("Route") == []
        phone.send_message(make_refresh(3))
        assert phone.receive_message(like=request).status_code == 481
