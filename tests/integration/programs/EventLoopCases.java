import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import org.sigedge.Client;
import org.sigedge.Config;
import org.sigedge.Event;
import org.sigedge.Status;

/** Arguments: CASE PROXIES SERVICE_NAME CERTIFICATE PKCS8_DER_KEY AUTHORITY. */
public final class EventLoopCases {
  public static void main(String[] arguments) throws Exception {
    Config config = new Config();
    config.instance = "test";
    config.proxies = arguments[1];
    config.serviceName = arguments[2];
    config.certificatePem = Files.readString(Path.of(arguments[3]));
    config.privateKey = KeyFactory.getInstance("EC")
        .generatePrivate(new PKCS8EncodedKeySpec(Files.readAllBytes(Path.of(arguments[4]))));
    config.authorityPem = Files.readString(Path.of(arguments[5]));
    Client client = new Client(config, System::nanoTime);
    if (arguments[0].equals("interrupt")) {
      client.runEventLoop(event -> Thread.currentThread().interrupt());
    } else if (arguments[0].equals("close")) {
      int initialCount = countDescriptors();
      for (int index = 0; index < 50; ++index) new Client(config, System::nanoTime).close();
      System.out.println("leaked descriptors: " + (countDescriptors() - initialCount));
      client.close();
      client.runEventLoop(event -> {});
    } else if (arguments[0].equals("sleep")) {
      boolean[] hasSlept = {false};
      client.runEventLoop(event -> {
        if (event.type != Event.Type.STATUS_CHANGED) return;
        Status.State state = client.getStatus().state;
        if (state == Status.State.ASLEEP) {
          hasSlept[0] = true;
          client.notifyWake();
        } else if (state == Status.State.CONNECTED && hasSlept[0]) {
          System.out.println("handshakes after the sleep: " + client.getStatus().handshakeCount);
          client.close();
        } else if (state == Status.State.CONNECTED) {
          client.notifySleep();
        }
      });
    } else {
      new Thread(() -> sendMessages(client)).start();
      client.runEventLoop(event -> System.out.println(
          event.type == Event.Type.STATUS_CHANGED ? client.getStatus().state : event.type));
    }
  }

  private static int countDescriptors() {
    return new File("/proc/self/fd").list().length;
  }

  private static void sendMessages(Client client) {
    try {
      for (; ; Thread.sleep(500)) client.sendMessage(new byte[] {'x'});
    } catch (IOException | InterruptedException error) {
      throw new IllegalStateException(error);
    }
  }
}
