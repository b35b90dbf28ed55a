# Proving a renewal without a store read

**Problem.** Under overload, renewals are admitted before new flows, and prove their flow with a MAC in the preamble. A refusal
must be cheap.

| MAC key | Verdict |
|---|---|
| Derived from the flow secret | Rejected. The handshake may reach any proxy, which would need a store read, or a call into a worker thread, before its verdict. |
| Derived from the cluster key and the flow ID, and given to the phone in the grant | **Chosen.** Any proxy verifies it with two hashes and no state. It costs the phone 32 bytes. |

The proof covers the cluster time, so an observer can replay it for 10 s. It grants only priority, limited per flow ID.
