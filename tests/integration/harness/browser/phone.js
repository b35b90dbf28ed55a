// The phone of one browser tab, on unmodified JsSIP. harness/browser_phone.py calls these functions.
const events = [];
let userAgent;
let session;

// A phone without WebRTC needs a media gateway. This stands in for one, and carries no audio.
function convertSdp(event) {
  const header = 'v=0\r\no=- 1 1 IN IP4 127.0.0.1\r\ns=-\r\nc=IN IP4 127.0.0.1\r\nt=0 0\r\n';
  if (event.originator === 'local') {
    event.sdp = `${header}m=audio 9 RTP/AVP 0\r\na=rtpmap:0 PCMU/8000\r\n`;
    return;
  }
  event.sdp = header + [
    'm=audio 9 UDP/TLS/RTP/SAVPF 0', 'a=mid:0', 'a=rtcp-mux', 'a=ice-ufrag:test',
    `a=ice-pwd:${'x'.repeat(24)}`, `a=fingerprint:sha-256 ${Array(32).fill('AB').join(':')}`,
    `a=setup:${event.type === 'offer' ? 'actpass' : 'active'}`, 'a=rtpmap:0 PCMU/8000', '',
  ].join('\r\n');
}

function startPhone(url, uri, password, hasWebRtcPeer) {
  userAgent = new JsSIP.UA({sockets: [new JsSIP.WebSocketInterface(url)], uri, password});
  userAgent.on('registered', () => events.push('registered'));
  userAgent.on('newRTCSession', event => {
    session = event.session;
    if (!hasWebRtcPeer) session.on('sdp', convertSdp);
    session.on('confirmed', () => events.push('established'));
    session.on('ended', () => events.push('ended'));
    session.on('failed', failure => events.push(`failed: ${failure.cause}`));
    if (event.originator === 'remote') events.push('incoming');
  });
  userAgent.start();
}

const mediaOptions = {mediaConstraints: {audio: true, video: false}};
const call = uri => void userAgent.call(uri, mediaOptions);
const answer = () => session.answer(mediaOptions);
const bye = () => session.terminate();

async function countReceivedPackets() {
  const reports = [...(await session.connection.getStats()).values()];
  return reports.find(report => report.type === 'inbound-rtp')?.packetsReceived ?? 0;
}
