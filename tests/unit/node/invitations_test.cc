#include "node/access/invitations.h"

#include <gtest/gtest.h>

#include "config/enrolment.h"
#include "config/invitation.h"
#include "node/access/stored_revocations.h"
#include "world/failure.h"
#include "world/sim_disk.h"
#include "world/sim_kv.h"
#include "world/sim_network.h"

namespace varve {
namespace {

using std::chrono::days;

TEST(Invitation, IsReadBackAndEveryChangedLetterIsRefused) {
  const Invitation invitation{"db7", {"localhost:7400"}, public_key_of(create_key()), random_key()};
  const std::string text = format_invitation(invitation);
  EXPECT_EQ(parse_invitation(text + "\n"), invitation);
  for (size_t index = 0; index < text.size(); ++index) {
    std::string changed = text;
    changed[index] = changed[index] == 'a' ? 'b' : 'a';
    EXPECT_THROW(parse_invitation(changed), Error) << index;
    EXPECT_THROW(parse_invitation(text.substr(0, index)), Error) << index;
  }
}

TEST(Invitation, ARevokedNodeVouchesOnlyForHostsThatAreListed) {
  const Identity host{
      .role = Role::kHost, .name = "db7", .serial = "H", .signer = "node1", .signer_serial = "N"};
  Credentials all{{"N", {.id = "N", .holder = {Role::kNode, "node1"}}}};
  EXPECT_FALSE(is_revoked_in(all, host));
  all["N"].revoked = true;
  EXPECT_TRUE(is_revoked_in(all, host));
  all["H"] = {.id = "H", .holder = {Role::kHost, "db7"}};
  EXPECT_FALSE(is_revoked_in(all, host));
  EXPECT_TRUE(is_revoked_in(all, {.role = Role::kInvited, .serial = "H"}));
  EXPECT_TRUE(is_revoked_in(all, {.role = Role::kInvited, .serial = "unlisted"}));
}

TEST(Invitation, AJoinMayBeRepeatedAndItsCertificateIsRenewedAtHalfItsTime) {
  sim::World world;
  world.run([&]() -> Task<> {
    sim::SimKv etcd(world);
    sim::SimNetwork wires(world);
    sim::SimDisk disk(world);
    const auto kv = etcd.attach();
    const auto network = wires.attach({Role::kNode, "node1"});
    RpcClient rpc(*network);
    RpcServer server;
    Directory directory(*kv);
    Timestamp time = std::chrono::system_clock::now();
    const auto clock = [&] { return time; };
    CredentialList list(*kv, server, rpc, directory, clock, [] { return true; });
    AuditLog audit("node1", *kv, disk, server, clock);
    const TlsCredentials node = enrol_node(create_cluster({}), "node1", "localhost:7400").credentials;
    Invitations desk({*kv, directory, list, audit, node, clock}, server);
    co_await list.wait_until_loaded();

    const Identity admin{Role::kAdmin, "ada", "AD", Timestamp::max()};
    const Invited invited = co_await desk.invite(admin, {"db7", {"db"}, 1h, {"localhost:7400"}});
    const Identity guest{.role = Role::kInvited, .serial = invitation_id(parse_invitation(invited.token))};
    const std::string key = public_key_of(create_key());
    co_await desk.join(guest, {key});
    time += 5s;
    const CertificateFacts facts = inspect_certificate((co_await desk.join(guest, {key})).certificate);
    EXPECT_EQ(co_await failure_of(desk.join(guest, {public_key_of(create_key())})), ErrorCode::kFailed);

    co_await list.known().refresh(facts.serial);
    const Identity host{Role::kHost, "db7", facts.serial, facts.expires, facts.subject.groups, "node1", "N"};
    time += days(364);
    EXPECT_FALSE(co_await desk.renew(host, {key}));
    time += days(2);
    const CertificateFacts renewed =
        inspect_certificate((co_await desk.renew(host, {key})).value().certificate);
    EXPECT_EQ(renewed.subject, facts.subject);
    EXPECT_EQ(renewed.expires, facts.expires + days(366));
    EXPECT_EQ(co_await failure_of(desk.renew({Role::kHost, "enrolled"}, {key, true})), ErrorCode::kDenied);
  });
}

}  // namespace
}  // namespace varve
