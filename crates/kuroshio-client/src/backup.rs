//! The calls that only `kuroshio backup` and `kuroshio restore` make.

use std::time::Duration;

use kuroshio_grpc::v1;
use kuroshio_proto::RequestError;
use tonic::{Response, Status};

use crate::Client;
use crate::admin::require_confirmation;
use crate::connection::GatewayStub;

/// The time for which a gateway may wait for the catalog and the shards.
const HEAD_WAIT: Duration = Duration::from_secs(8);

#[doc(hidden)]
impl Client {
    /// Returns the pages of `ListHeads` as one.
    pub async fn list_heads(&self, request: v1::ListHeadsRequest) -> Result<v1::HeadPage, RequestError> {
        let send = |mut stub: GatewayStub, request| async move {
            let (mut pages, mut merged) =
                (stub.list_heads(request).await?.into_inner(), v1::HeadPage::default());
            while let Some(page) = pages.message().await? {
                merged.databases.extend(page.databases);
                merged.tokens.extend(page.tokens);
                (merged.catalog_time_ms, merged.token_checksum) = (page.catalog_time_ms, page.token_checksum);
                merged.deletions.extend(page.deletions);
                (merged.cluster_id, merged.has_deletions) = (page.cluster_id, page.has_deletions);
            }
            if merged.cluster_id.is_empty() {
                return Err(Status::unavailable("the stream has ended before its last page"));
            }
            Ok(Response::new(merged))
        };
        self.run_attempts(HEAD_WAIT, request, send).await
    }

    /// Calls `IdentifyDatabase`.
    pub async fn identify_database(
        &self,
        request: v1::IdentifyDatabaseRequest,
    ) -> Result<v1::IdentifyDatabaseReply, RequestError> {
        let send = |mut stub: GatewayStub, request| async move { stub.identify_database(request).await };
        self.call_unary(request, send).await
    }

    /// Calls `ImportTokens`.
    pub async fn import_tokens(&self, request: v1::ImportTokensRequest) -> Result<(), RequestError> {
        let send = |mut stub: GatewayStub, request| async move { stub.import_tokens(request).await };
        require_confirmation(
            &self.call_unary(request, send).await?.unconfirmed_nodes,
            "accept a revoked token",
        )
    }
}
