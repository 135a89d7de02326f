package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** An edit of a lot's entry keeps to its key, whether or not it changes anything. */
class EditRetryApiTest extends PlatformSaleFixture {
  private Reply edit(String key, String body) {
    return send(
        "POST", SALE + "/lots/1/edit", admin, body.replace('\'', '"'), "Idempotency-Key", key);
  }

  @Test
  void aRetryGetsTheFirstAnswer() {
    String first = edit("a", "{'notice':'Relined'}").is(200).text();
    edit("b", "{'condition':'Good'}").is(200);
    assertThat(edit("a", "{'notice':'Relined'}").is(200).text()).isEqualTo(first);
    edit("a", "{'condition':'Good'}").is(422, "code=key_reused");
  }

  @Test
  void aRetryOfAnEditThatChangedNothingUndoesNoLaterOne() {
    edit("a", "{'notice':null}").is(200);
    edit("b", "{'notice':'Relined'}").is(200);
    edit("a", "{'notice':null}").is(200);
    read("/lots/1/entry").is(200, "notice=Relined");
  }
}
