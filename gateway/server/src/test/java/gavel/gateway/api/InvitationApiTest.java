package gavel.gateway.api;

import gavel.gateway.auth.Role;
import org.junit.jupiter.api.Test;

/** The link that signs a member of staff in. */
class InvitationApiTest extends ApiFixture {
  @Test
  void itSignsOneDeviceInAtAnyGatewayAndIsNoToken() {
    String invitation = invite(admin);
    get("/v1/me", invitation).is(401);
    String token = use(invitation, "desk").is(200).json().get("token").asString();
    get("/v1/me", token).is(200, "house=h", "name=bob", "role=clerk");

    gateway = gateway(false);
    use(invitation, "other").is(409, "code=link_used");
    use(invitation, "desk").is(200);
    use(invite(admin), "other").is(200);
  }

  @Test
  void itEndsWithItsAuthorsTokenAndOnlyAnAdminMakesOne() {
    String invitation = invite(token("h", "dee", Role.ADMIN));
    ledger.pass(2_000);
    post("/v1/revocations", admin, "{'staff':'dee'}").is(200);
    use(invitation, "desk").is(401, "code=token_revoked");
    use(admin, "desk").is(401, "code=unauthorized");
    post("/v1/invitations", token("h", "kit", Role.CLERK), "{'staff':'b','role':'admin'}").is(403);
  }

  @Test
  void itEndsWithARecoveryWhichMayHaveLostItsUse() {
    String before = invite(admin);
    ledger.pass(2_000);
    ledger.recover();
    ledger.pass(2_000);
    use(before, "desk").is(401, "code=token_expired");
    use(invite(admin), "desk").is(200);
  }

  private String invite(String by) {
    Reply made = post("/v1/invitations", by, "{'staff':'bob','role':'clerk'}").is(200);
    return made.json().get("invitation").asString();
  }

  private Reply use(String invitation, String device) {
    String body = "{'invitation':'%s','device':'%s'}".formatted(invitation, device);
    return post("/v1/sign-ins", NOBODY, body);
  }
}
