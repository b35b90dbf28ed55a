# A REGISTER that replaced its Contact left no binding

**Found by** a tester (a model), from public reports about PJSIP and Linphone: one REGISTER with the new Contact, and the old one with `expires=0`, got 200 without any Contact.

**Cause.** Kamailio's `save()` matches by `+sip.instance`, so the second Contact removed what the first had just updated. A separate REGISTER that removed the old Contact did the same.

**Fix.** `registrar.cfg` decides what a request means for the sender's one binding, and `save()` gets only the Contact that stays. A removal must name the binding: by its URI as RFC 3261
compares them, or by instance ID and `reg-id`. Testing the whole kind showed three more faults of 0.3.0, all fixed by this:

- Two devices with the same Contact, as behind agents on 127.0.0.1, replaced each other.
- A removal without the push parameters removed nothing.
- A REGISTER that got 400 for its second Contact had already applied its first.

**Wrong guess.** Kamailio's parameter lists are in reverse order, so a default that we appended hid the real `reg-id`.

**Cost.** The script writes the 200 itself, without `q` values.

**Tests.** `test_register_replaces_its_contact`, `test_removal_ends_only_the_binding_that_it_names`, `test_devices_with_equal_contacts_each_keep_a_binding`,
`test_invalid_contact_changes_nothing`. The tester's script passes.
