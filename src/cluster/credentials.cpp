#include "cluster/credentials.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "common/file.h"
#include "common/random.h"

namespace lockstep {
namespace {

constexpr size_t kDataKeySizeBytes = 32;
constexpr size_t kMaximumPemSizeBytes = size_t{64} << 10;
constexpr int kValidityDays = 3650;
constexpr int kClockSkewDays = 1;

template <auto kFree>
struct Deleter {
  void operator()(auto* object) const { kFree(object); }
};
using Bio = std::unique_ptr<BIO, Deleter<BIO_free>>;
using Certificate = std::unique_ptr<X509, Deleter<X509_free>>;
using PrivateKey = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;

struct KeyPair {
  Certificate certificate;
  PrivateKey private_key;
};

struct Extension {
  int id;
  std::string value;
};

Status make_openssl_error(std::string_view operation) {
  char reason[256];
  ERR_error_string_n(ERR_get_error(), reason, sizeof(reason));
  return make_error(ErrorCode::kInvalidArgument, "cannot {}: {}", operation, reason);
}

bool add_subject_field(X509* certificate, int field_id, std::string_view text) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field_id, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(text.data()),
                                    static_cast<int>(text.size()), -1, 0) == 1;
}

bool add_extension(X509* certificate, X509* issuer, const Extension& description) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const std::unique_ptr<X509_EXTENSION, Deleter<X509_EXTENSION_free>> extension(
      X509V3_EXT_nconf_nid(nullptr, &context, description.id, description.value.c_str()));
  return extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1;
}

/// Without an `authority`, the certificate is self-signed. Without a `role_name`, its subject extends that of
/// `authority`.
Result<KeyPair> generate_key_pair(const std::string& name, std::string_view role_name,
                                  const std::vector<Extension>& extensions, const KeyPair* authority) {
  KeyPair pair{Certificate(X509_new()), PrivateKey(EVP_EC_gen("P-256"))};
  X509* certificate = pair.certificate.get();
  const KeyPair& issuer = authority != nullptr ? *authority : pair;
  bool is_valid =
      certificate && pair.private_key && X509_set_version(certificate, X509_VERSION_3) &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), generate_random_id()) &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -kClockSkewDays, 0, nullptr) &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr) &&
      (role_name.empty()
           ? X509_set_subject_name(certificate, X509_get_subject_name(issuer.certificate.get())) == 1
           : add_subject_field(certificate, NID_organizationalUnitName, role_name)) &&
      (name.empty() || add_subject_field(certificate, NID_commonName, name)) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) &&
      X509_set_pubkey(certificate, pair.private_key.get());
  for (const Extension& extension : extensions) {
    is_valid = is_valid && add_extension(certificate, issuer.certificate.get(), extension);
  }
  if (!is_valid || X509_sign(certificate, issuer.private_key.get(), EVP_sha256()) == 0) {
    return make_openssl_error(fmt::format("create the certificate of \"{}\"", name));
  }
  return pair;
}

Status write_pem_file(const std::filesystem::path& path, const auto& write_pem) {
  const Bio memory(BIO_new(BIO_s_mem()));
  if (!memory || write_pem(memory.get()) != 1) return make_openssl_error("encode " + path.string());
  char* text = nullptr;
  const long size_bytes = BIO_get_mem_data(memory.get(), &text);
  return write_file_atomically(path, {text, static_cast<size_t>(size_bytes)});
}

Status write_certificate(const std::filesystem::path& path, const KeyPair& pair) {
  return write_pem_file(path, [&](BIO* bio) { return PEM_write_bio_X509(bio, pair.certificate.get()); });
}

Status write_private_key(const std::filesystem::path& path, const KeyPair& pair) {
  return write_pem_file(path, [&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, pair.private_key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

Status write_credentials(const std::filesystem::path& directory, const KeyPair& pair,
                         const KeyPair& authority) {
  const TlsCredentials paths = get_credential_paths(directory);
  LOCKSTEP_RETURN_IF_ERROR(create_private_directory(directory));
  LOCKSTEP_RETURN_IF_ERROR(write_certificate(paths.ca_file, authority));
  LOCKSTEP_RETURN_IF_ERROR(write_certificate(paths.certificate_file, pair));
  return write_private_key(paths.private_key_file, pair);
}

Result<KeyPair> read_key_pair(const std::filesystem::path& directory) {
  const TlsCredentials paths = get_credential_paths(directory);
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string certificate,
                            read_file(paths.certificate_file, kMaximumPemSizeBytes));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string private_key,
                            read_file(paths.private_key_file, kMaximumPemSizeBytes));
  const Bio certificate_bio(BIO_new_mem_buf(certificate.c_str(), -1));
  const Bio private_key_bio(BIO_new_mem_buf(private_key.c_str(), -1));
  KeyPair pair{Certificate(PEM_read_bio_X509(certificate_bio.get(), nullptr, nullptr, nullptr)),
               PrivateKey(PEM_read_bio_PrivateKey(private_key_bio.get(), nullptr, nullptr, nullptr))};
  if (!pair.certificate || !pair.private_key) return make_openssl_error("load " + directory.string());
  return pair;
}

std::string format_alternative_names(const std::vector<std::string>& hosts) {
  std::string names;
  for (const std::string& host : hosts) {
    const std::unique_ptr<ASN1_OCTET_STRING, Deleter<ASN1_OCTET_STRING_free>> address(
        a2i_IPADDRESS(host.c_str()));
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", address ? "IP" : "DNS", host);
  }
  return names;
}

}  // namespace

TlsCredentials get_credential_paths(const std::filesystem::path& credentials_directory) {
  return {.ca_file = credentials_directory / "ca.pem",
          .certificate_file = credentials_directory / "certificate.pem",
          .private_key_file = credentials_directory / "private_key.pem"};
}

Status create_authority(const std::filesystem::path& authority_directory, const std::string& name) {
  const std::vector<Extension> extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                             {NID_key_usage, "critical,keyCertSign"},
                                             {NID_subject_key_identifier, "hash"}};
  LOCKSTEP_ASSIGN_OR_RETURN(const KeyPair authority,
                            generate_key_pair(name, "authority", extensions, nullptr));
  return write_credentials(authority_directory, authority, authority);
}

Status issue_credentials(const std::filesystem::path& authority_directory, const PeerIdentity& identity,
                         const std::vector<std::string>& hosts,
                         const std::filesystem::path& credentials_directory) {
  LOCKSTEP_ASSIGN_OR_RETURN(const KeyPair authority, read_key_pair(authority_directory));
  std::vector<Extension> extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                                       {NID_key_usage, "critical,digitalSignature"},
                                       {NID_ext_key_usage, "serverAuth,clientAuth"},
                                       {NID_authority_key_identifier, "keyid"}};
  if (!hosts.empty()) extensions.push_back({NID_subject_alt_name, format_alternative_names(hosts)});
  LOCKSTEP_ASSIGN_OR_RETURN(
      const KeyPair pair, generate_key_pair(identity.name, to_string(identity.role), extensions, &authority));
  return write_credentials(credentials_directory, pair, authority);
}

Status issue_proxy_credentials(const std::filesystem::path& issuer_directory, const std::string& user_name,
                               const std::filesystem::path& credentials_directory) {
  LOCKSTEP_ASSIGN_OR_RETURN(const KeyPair issuer, read_key_pair(issuer_directory));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string authority,
                            read_file(get_credential_paths(issuer_directory).ca_file, kMaximumPemSizeBytes));
  // The encoding of "pathlen:0,language:id-ppl-inheritAll". OpenSSL parses that text only in a configuration
  // file.
  const std::vector<Extension> extensions = {
      {NID_key_usage, "critical,digitalSignature"},
      {NID_proxyCertInfo, "critical,DER:30:0F:02:01:00:30:0A:06:08:2B:06:01:05:05:07:15:01"}};
  LOCKSTEP_ASSIGN_OR_RETURN(const KeyPair pair, generate_key_pair(user_name, "", extensions, &issuer));
  const TlsCredentials paths = get_credential_paths(credentials_directory);
  LOCKSTEP_RETURN_IF_ERROR(create_private_directory(credentials_directory));
  LOCKSTEP_RETURN_IF_ERROR(write_file_atomically(paths.ca_file, authority));
  LOCKSTEP_RETURN_IF_ERROR(write_private_key(paths.private_key_file, pair));
  return write_pem_file(paths.certificate_file, [&](BIO* bio) {
    return PEM_write_bio_X509(bio, pair.certificate.get()) == 1
               ? PEM_write_bio_X509(bio, issuer.certificate.get())
               : 0;
  });
}

Status check_certificate_role(const std::filesystem::path& credentials_directory, PeerRole expected_role) {
  LOCKSTEP_ASSIGN_OR_RETURN(const KeyPair pair, read_key_pair(credentials_directory));
  char role[64] = {};
  X509_NAME_get_text_by_NID(X509_get_subject_name(pair.certificate.get()), NID_organizationalUnitName, role,
                            sizeof(role));
  if (role == to_string(expected_role)) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "the certificate in {} has the role \"{}\", expected \"{}\"",
                    credentials_directory.string(), role, to_string(expected_role));
}

Status create_data_key(const std::filesystem::path& path) {
  return write_file_atomically(path, generate_random_bytes(kDataKeySizeBytes));
}

Result<std::string> read_data_key(const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::string key, read_file(path, kDataKeySizeBytes));
  if (key.size() == kDataKeySizeBytes) return key;
  return make_error(ErrorCode::kInvalidArgument, "{} has {} bytes, but a data key has {}", path.string(),
                    key.size(), kDataKeySizeBytes);
}

}  // namespace lockstep
