<?xml version="1.0"?>
<scenario name="caller">
  <!-- A takeover can reorder messages. In a named transaction, SIPp ignores a 100 that follows
       the 200, as RFC 3261 requires, instead of aborting the call. -->
  <send retrans="500" start_txn="invite">
    <![CDATA[
      INVITE sip:callee@sigedge.test SIP/2.0
      Via: SIP/2.0/[transport] [local_ip]:[local_port];branch=[branch]
      Max-Forwards: 70
      From: <sip:caller@sigedge.test>;tag=[call_number]
      To: <sip:callee@sigedge.test>
      Call-ID: [call_id]
      CSeq: 1 INVITE
      Contact: <sip:caller@[local_ip]:[local_port]>
      Content-Length: 0
    ]]>
  </send>
  <recv response="100" optional="true" response_txn="invite"/>
  <recv response="200" rrs="true" response_txn="invite"/>
  <send ack_txn="invite">
    <![CDATA[
      ACK [next_url] SIP/2.0
      Via: SIP/2.0/[transport] [local_ip]:[local_port];branch=[branch]
      Max-Forwards: 70
      From: <sip:caller@sigedge.test>;tag=[call_number]
      To: <sip:callee@sigedge.test>[peer_tag_param]
      Call-ID: [call_id]
      CSeq: 1 ACK
      [routes]
      Content-Length: 0
    ]]>
  </send>
  <pause milliseconds="1000"/>
  <send retrans="500">
    <![CDATA[
      BYE [next_url] SIP/2.0
      Via: SIP/2.0/[transport] [local_ip]:[local_port];branch=[branch]
      Max-Forwards: 70
      From: <sip:caller@sigedge.test>;tag=[call_number]
      To: <sip:callee@sigedge.test>[peer_tag_param]
      Call-ID: [call_id]
      CSeq: 2 BYE
      [routes]
      Content-Length: 0
    ]]>
  </send>
  <recv response="200"/>
</scenario>
