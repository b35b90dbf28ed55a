import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.sigedge.Client;
import org.sigedge.Config;

/**
 * A listener that waits for another thread's calls, as it would for a lock of the application.
 * Arguments: PROXIES SERVICE_NAME CERTIFICATE AUTHORITY. The failed handshake is the event.
 */
public final class SendDuringEvent {
  public static void main(String[] arguments) throws Exception {
    Config config = new Config();
    config.proxies = arguments[0];
    config.serviceName = arguments[1];
    config.certificatePem = Files.readString(Path.of(arguments[2]));
    config.authorityPem = Files.readString(Path.of(arguments[3]));
    config.privateKey = KeyPairGenerator.getInstance("EC").generateKeyPair().getPrivate();
    config.instance = "test";
    Client client = new Client(config, System::nanoTime);
    client.runEventLoop(event -> {
      FutureTask<Long> calls = new FutureTask<>(() -> {
        long messageId = client.sendMessage(new byte[] {'x'});
        client.close();
        return messageId;
      });
      Thread thread = new Thread(calls);
      thread.setDaemon(true);
      thread.start();
      try {
        System.out.println("sent message " + calls.get(20, TimeUnit.SECONDS));
      } catch (Exception error) {
        throw new IllegalStateException(error);
      }
    });
  }
}
