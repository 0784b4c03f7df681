// Certificates and keys. A credentials directory holds ca.pem, certificate.pem and private_key.pem.
#pragma once

#include <vector>

#include "net/tls.h"

namespace lockstep {

TlsCredentials get_credential_paths(const std::filesystem::path& credentials_directory);

/// Writes the credentials of a new, self-signed certificate authority.
Status create_authority(const std::filesystem::path& authority_directory, const std::string& name);

/// Writes credentials for `identity`. `hosts` become the certificate's subject alternative names.
Status issue_credentials(const std::filesystem::path& authority_directory, const PeerIdentity& identity,
                         const std::vector<std::string>& hosts,
                         const std::filesystem::path& credentials_directory);

/// Writes credentials with a proxy certificate (RFC 3820) for `user_name`, signed by those in
/// `issuer_directory`.
Status issue_proxy_credentials(const std::filesystem::path& issuer_directory, const std::string& user_name,
                               const std::filesystem::path& credentials_directory);

Status check_certificate_role(const std::filesystem::path& credentials_directory, PeerRole expected_role);

Status create_data_key(const std::filesystem::path& path);
Result<std::string> read_data_key(const std::filesystem::path& path);

}  // namespace lockstep
