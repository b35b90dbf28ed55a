<?xml version="1.0"?>
<scenario name="register">
  <send retrans="500">
    <![CDATA[
      REGISTER sip:sigedge.test SIP/2.0
      Via: SIP/2.0/[transport] [local_ip]:[local_port];branch=[branch]
      Max-Forwards: 70
      From: <sip:callee@sigedge.test>;tag=[call_number]
      To: <sip:callee@sigedge.test>
      Call-ID: [call_id]
      CSeq: 1 REGISTER
      Contact: <sip:callee@[local_ip]:[local_port]>
      Content-Length: 0
    ]]>
  </send>
  <recv response="200"/>
</scenario>
