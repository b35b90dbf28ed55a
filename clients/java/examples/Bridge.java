import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import org.sigedge.Client;
import org.sigedge.Config;
import org.sigedge.Event;
import org.sigedge.Status;

/** The Java form of examples/session_bridge.c, with the same arguments and output. */
public final class Bridge {
  private final Client client;
  private final DatagramChannel stackChannel = DatagramChannel.open();
  private final InetSocketAddress stackAddress;
  private final Path statePath;

  public static void main(String[] arguments) throws IOException, GeneralSecurityException {
    Bridge bridge = new Bridge(arguments);
    Thread uplinkThread = new Thread(bridge::relayUplink);
    uplinkThread.setDaemon(true);
    uplinkThread.start();
    bridge.client.runEventLoop(bridge::handleEvent);
  }

  private Bridge(String[] arguments) throws IOException, GeneralSecurityException {
    Config config = new Config();
    config.proxies = arguments[0];
    config.serviceName = arguments[1];
    if (arguments[2].equals("--token")) {
      config.tokenProvider = wasRefused -> readFile(arguments[3]);
      config.user = arguments[3];
    } else {
      config.certificatePem = readFile(arguments[2]);
      config.privateKey = parsePrivateKey(readFile(arguments[3]));
    }
    config.authorityPem = readFile(arguments[4]);
    config.instance = arguments[5];
    config.tlsPort = Integer.parseInt(System.getenv().getOrDefault("TLS_PORT", "0"));
    client = new Client(config, System::nanoTime);
    statePath = arguments.length > 7 ? Paths.get(arguments[7]).toAbsolutePath() : null;
    if (statePath != null && Files.exists(statePath)) client.resume(Files.readAllBytes(statePath));
    stackChannel.bind(makeLoopbackAddress(arguments[5]));
    stackAddress = makeLoopbackAddress(arguments[6]);
  }

  private static InetSocketAddress makeLoopbackAddress(String port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(port));
  }

  private static String readFile(String path) throws IOException {
    return new String(Files.readAllBytes(Paths.get(path)), StandardCharsets.UTF_8);
  }

  private static PrivateKey parsePrivateKey(String pem) throws GeneralSecurityException {
    byte[] der = Base64.getMimeDecoder().decode(pem.replaceAll("-----.*-----", ""));
    return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(der));
  }

  private void relayUplink() {
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    try {
      while (true) {
        buffer.clear();
        if (stackChannel.receive(buffer).equals(stackAddress) && buffer.position() > 0) {
          client.sendMessage(Arrays.copyOf(buffer.array(), buffer.position()));
        }
      }
    } catch (IOException error) {
      client.close();
      throw new UncheckedIOException(error);
    }
  }

  private void saveState() {
    byte[] state = client.saveState();
    if (statePath == null || state == null) return;
    try {
      // Only its owner can read a temporary file.
      Path temporaryPath = Files.createTempFile(statePath.getParent(), "state", null);
      Files.move(Files.write(temporaryPath, state), statePath, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private void handleEvent(Event event) {
    if (event.type == Event.Type.MESSAGE) {
      try {
        stackChannel.send(ByteBuffer.wrap(event.message), stackAddress);
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    } else if (event.type == Event.Type.STATUS_CHANGED) {
      saveState();
      Status status = client.getStatus();
      System.out.println(String.format("proxy=%s transport=%s routes=%d handshakes=%d",
          status.proxy, status.transport, status.answeringRouteCount, status.handshakeCount));
    } else if (event.error != null) {
      System.err.println(event.error);
    }
  }
}
