<?xml version="1.0"?>
<scenario name="password-caller">
  <send>
    <![CDATA[
      REGISTER sip:sigedge.test SIP/2.0
      Via: SIP/2.0/TLS [local_ip]:[local_port];branch=[branch]
      From: <sip:sipp@sigedge.test>;tag=[call_number]
      To: <sip:sipp@sigedge.test>
      Call-ID: [call_id]
      CSeq: 1 REGISTER
      Contact: <sip:sipp@[local_ip]:[local_port];transport=tls>
      Content-Length: 0
    ]]>
  </send>
  <recv response="401" auth="true"/>
  <send>
    <![CDATA[
      REGISTER sip:sigedge.test SIP/2.0
      Via: SIP/2.0/TLS [local_ip]:[local_port];branch=[branch]
      From: <sip:sipp@sigedge.test>;tag=[call_number]
      To: <sip:sipp@sigedge.test>
      Call-ID: [call_id]
      CSeq: 2 REGISTER
      Contact: <sip:sipp@[local_ip]:[local_port];transport=tls>
      [authentication]
      Content-Length: 0
    ]]>
  </send>
  <recv response="200"/>
  <!-- Calls the service, and waits while password-callee.xml takes its call in return. -->
  <send>
    <![CDATA[
      INVITE sip:[service]@sigedge.test SIP/2.0
      Via: SIP/2.0/TLS [local_ip]:[local_port];branch=[branch]
      From: <sip:sipp@sigedge.test>;tag=[call_number]
      To: <sip:[service]@sigedge.test>
      Call-ID: [call_id]
      CSeq: 3 INVITE
      Contact: <sip:sipp@[local_ip]:[local_port];transport=tls>
      Content-Length: 0
    ]]>
  </send>
  <recv response="407" auth="true"/>
  <send>
    <![CDATA[
      ACK sip:[service]@sigedge.test SIP/2.0
      [last_Via:]
      [last_From:]
      [last_To:]
      Call-ID: [call_id]
      CSeq: 3 ACK
      Content-Length: 0
    ]]>
  </send>
  <send>
    <![CDATA[
      INVITE sip:[service]@sigedge.test SIP/2.0
      Via: SIP/2.0/TLS [local_ip]:[local_port];branch=[branch]
      From: <sip:sipp@sigedge.test>;tag=[call_number]
      To: <sip:[service]@sigedge.test>
      Call-ID: [call_id]
      CSeq: 4 INVITE
      Contact: <sip:sipp@[local_ip]:[local_port];transport=tls>
      [authentication]
      Content-Type: application/sdp
      Content-Length: [len]

      v=0
      o=- 1 1 IN IP4 [local_ip]
      s=-
      c=IN IP4 [local_ip]
      t=0 0
      m=audio [media_port] RTP/AVP 0
    ]]>
  </send>
  <label id="ringing"/>
  <recv response="100" optional="true" next="ringing"/>
  <recv response="180" optional="true" next="ringing"/>
  <recv response="200" rrs="true"/>
  <send>
    <![CDATA[
      ACK [next_url] SIP/2.0
      Via: SIP/2.0/TLS [local_ip]:[local_port];branch=[branch]
      [last_From:]
      [last_To:]
      Call-ID: [call_id]
      CSeq: 4 ACK
      [routes]
      Content-Length: 0
    ]]>
  </send>
  <recv request="BYE"/>
  <send>
    <![CDATA[
      SIP/2.0 200 OK
      [last_Via:]
      [last_From:]
      [last_To:]
      [last_Call-ID:]
      [last_CSeq:]
      Content-Length: 0
    ]]>
  </send>
  <pause milliseconds="60000"/>
</scenario>
