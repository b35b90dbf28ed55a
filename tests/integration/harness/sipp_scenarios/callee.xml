<?xml version="1.0"?>
<scenario name="callee">
  <recv request="INVITE"/>
  <send retrans="500">
    <![CDATA[
      SIP/2.0 200 OK
      [last_Via:]
      [last_From:]
      [last_To:];tag=[call_number]
      [last_Call-ID:]
      [last_CSeq:]
      [last_Record-Route:]
      Contact: <sip:callee@[local_ip]:[local_port]>
      Content-Length: 0
    ]]>
  </send>
  <recv request="ACK"/>
  <recv request="BYE"/>
  <label id="answer_bye"/>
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
  <!-- Unlike timewait, this also accepts the ACK of a 200 that SIPp retransmitted. -->
  <label id="absorb_retransmissions"/>
  <recv request="BYE" optional="true" next="answer_bye" timeout="2000" ontimeout="end"/>
  <recv request="ACK" next="absorb_retransmissions" timeout="2000" ontimeout="end"/>
  <label id="end"/>
  <nop/>
</scenario>
