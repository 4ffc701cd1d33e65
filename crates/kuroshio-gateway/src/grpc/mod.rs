//! The gRPC API `kuroshio.v1`. A call is authenticated before its body is read. Each unary call is one call of
//! the service layer; `exchange` is the batching stream.

mod admin;
mod exchange;
mod reply_queue;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::middleware::{Next, from_fn_with_state};
use futures::stream::{self, BoxStream, StreamExt};
use kuroshio_control::Access;
use kuroshio_grpc::{
    DatabaseOperation, Kuroshio, KuroshioServer, MAX_REQUEST_MESSAGE_BYTES, RequestBatch, convert_to_status,
    v1,
};
use kuroshio_proto::{ChangesResponse, InvalidRequest, Operation, RequestError};
use tonic::server::NamedService;
use tonic::{Request, Response, Status, Streaming};

use self::exchange::Exchange;
use crate::service::{FeedPage, Service, Session};

/// The memory that a call holds besides its message.
const CALL_OVERHEAD_BYTES: usize = 4096;
const DEFAULT_LIST_LIMIT: u32 = 1000;

type CallResult<T> = Result<Response<T>, Status>;

pub fn build_router(service: Arc<Service>) -> Router {
    let server =
        KuroshioServer::new(GrpcApi(service.clone())).max_decoding_message_size(MAX_REQUEST_MESSAGE_BYTES);
    let path = format!("/{}/{{method}}", KuroshioServer::<GrpcApi>::NAME);
    Router::new().route_service(&path, server).route_layer(from_fn_with_state(service, authenticate_call))
}

async fn authenticate_call(
    State(service): State<Arc<Service>>,
    mut request: axum::extract::Request,
    next: Next,
) -> axum::response::Response {
    match service.open_session(request.headers(), request.extensions()).await {
        Ok(session) => {
            request.extensions_mut().insert(session);
            next.run(request).await
        }
        Err(error) => convert_to_status(error).into_http(),
    }
}

fn split_request<M>(request: Request<M>) -> (Session, M) {
    let (_, mut extensions, message) = request.into_parts();
    (extensions.remove().expect("authenticate_call precedes every call"), message)
}

fn get_required_access(operation: &Operation) -> Access {
    match operation {
        Operation::Lookup(_) | Operation::Read(_) | Operation::Changes(_) => Access::Read,
        _ => Access::Write,
    }
}

fn convert_page(page: FeedPage) -> v1::ChangesResponse {
    ChangesResponse::from(page).into()
}

struct GrpcApi(Arc<Service>);

impl GrpcApi {
    /// Admits `request` against the node's bound on bytes in flight, and answers it with `handler`.
    async fn handle_call<M: prost::Message, T, Reply: Future<Output = Result<T, RequestError>>>(
        &self,
        request: Request<M>,
        handler: impl FnOnce(Session, M) -> Reply,
    ) -> CallResult<T> {
        let (session, message) = split_request(request);
        let size_bytes = message.encoded_len() + CALL_OVERHEAD_BYTES;
        let _reservation = self.0.reserve_bytes(&session, size_bytes).map_err(convert_to_status)?;
        handler(session, message).await.map(Response::new).map_err(convert_to_status)
    }

    async fn fetch_outcome<M: prost::Message>(
        &self,
        request: Request<M>,
        parse_message: fn(M) -> Result<DatabaseOperation, InvalidRequest>,
    ) -> CallResult<v1::Outcome> {
        self.handle_call(request, |session, message| async move {
            let DatabaseOperation { database, operation } = parse_message(message)?;
            let route = self.0.resolve_route(&session, &database, get_required_access(&operation)).await?;
            Ok(self.0.fetch_outcome(route, &operation).await?.into())
        })
        .await
    }
}

#[tonic::async_trait]
impl Kuroshio for GrpcApi {
    type WatchChangesStream = BoxStream<'static, Result<v1::ChangesResponse, Status>>;
    type ExchangeStream = Exchange;

    async fn commit(&self, request: Request<v1::CommitRequest>) -> CallResult<v1::Outcome> {
        self.fetch_outcome(request, DatabaseOperation::try_from).await
    }

    async fn cancel(&self, request: Request<v1::OutcomeRequest>) -> CallResult<v1::Outcome> {
        self.fetch_outcome(request, v1::OutcomeRequest::parse_cancellation).await
    }

    async fn lookup(&self, request: Request<v1::OutcomeRequest>) -> CallResult<v1::Outcome> {
        self.fetch_outcome(request, v1::OutcomeRequest::parse_lookup).await
    }

    async fn read(&self, request: Request<v1::ReadRequest>) -> CallResult<v1::ReadResponse> {
        self.handle_call(request, |session, message| async move {
            let (name, read) = message.parse_request()?;
            let route = self.0.resolve_route(&session, &name, Access::Read).await?;
            Ok(self.0.read_entries(route, read).await?.into())
        })
        .await
    }

    async fn get_changes(&self, request: Request<v1::ChangesRequest>) -> CallResult<v1::ChangesResponse> {
        self.handle_call(request, |session, message| async move {
            let (name, changes) = message.parse_request()?;
            self.0.poll_changes(session, &name, changes).await.map(convert_page)
        })
        .await
    }

    async fn watch_changes(
        &self,
        request: Request<v1::ChangesRequest>,
    ) -> CallResult<Self::WatchChangesStream> {
        self.handle_call(request, |session, message| async move {
            let (name, changes) = message.parse_request()?;
            let (first_page, subscription) =
                self.0.open_subscription(session, &name, changes.after, changes.prefix).await?;
            let later_pages = stream::try_unfold(subscription, |mut subscription| async move {
                let page = subscription.receive_page().await.transpose().map_err(convert_to_status)?;
                Ok(page.map(|page| (convert_page(page), subscription)))
            });
            Ok(stream::iter([Ok(convert_page(first_page))]).chain(later_pages).boxed())
        })
        .await
    }

    async fn exchange(&self, request: Request<Streaming<RequestBatch>>) -> CallResult<Exchange> {
        let (session, batches) = split_request(request);
        Exchange::new(self.0.clone(), session, batches).map(Response::new).map_err(convert_to_status)
    }

    async fn create_database(
        &self,
        request: Request<v1::DatabaseDefinition>,
    ) -> CallResult<v1::CreateDatabaseResponse> {
        self.handle_call(request, |session, message| async move {
            let created = self.0.create_databases(&session, vec![admin::parse_definition(message)?]).await?;
            Ok(v1::CreateDatabaseResponse { created: created[0] })
        })
        .await
    }

    async fn create_databases(
        &self,
        request: Request<v1::CreateDatabasesRequest>,
    ) -> CallResult<v1::CreateDatabasesResponse> {
        self.handle_call(request, |session, message| async move {
            let definitions =
                message.databases.into_iter().map(admin::parse_definition).collect::<Result<_, _>>()?;
            Ok(v1::CreateDatabasesResponse { created: self.0.create_databases(&session, definitions).await? })
        })
        .await
    }

    async fn describe_database(
        &self,
        request: Request<v1::DatabaseName>,
    ) -> CallResult<v1::DatabaseDescription> {
        self.handle_call(request, |session, message| async move {
            self.0.describe_database(&session, &message.name).await.map(admin::convert_description)
        })
        .await
    }

    async fn list_databases(
        &self,
        request: Request<v1::ListDatabasesRequest>,
    ) -> CallResult<v1::ListDatabasesResponse> {
        self.handle_call(request, |session, message| async move {
            let limit = message.limit.unwrap_or(DEFAULT_LIST_LIMIT) as usize;
            let (records, next_after) =
                self.0.list_databases(&session, message.after.as_deref(), limit).await?;
            let databases =
                records.iter().map(|record| admin::convert_record(&self.0.catalog, record)).collect();
            Ok(v1::ListDatabasesResponse { databases, next_after })
        })
        .await
    }

    async fn move_database(&self, request: Request<v1::MoveDatabaseRequest>) -> CallResult<v1::Empty> {
        self.handle_call(request, |session, message| async move {
            let survive = admin::parse_survive(message.survive)?;
            self.0
                .move_database(&session, &message.name, &message.home_region, survive)
                .await
                .map(|()| v1::Empty {})
        })
        .await
    }

    async fn delete_database(&self, request: Request<v1::DatabaseName>) -> CallResult<v1::Empty> {
        self.handle_call(request, |session, message| async move {
            self.0.delete_database(&session, &message.name).await.map(|()| v1::Empty {})
        })
        .await
    }

    async fn create_token(&self, request: Request<v1::TokenDefinition>) -> CallResult<v1::IssuedToken> {
        self.handle_call(request, |session, message| async move {
            session.authorize_cluster_admin()?;
            let definition = admin::parse_token_definition(message)?;
            self.0.catalog.create_token(definition).await.map(admin::convert_issued_token)
        })
        .await
    }

    async fn list_tokens(&self, request: Request<v1::Empty>) -> CallResult<v1::ListTokensResponse> {
        self.handle_call(request, |session, _| async move {
            session.authorize_cluster_admin()?;
            let records = self.0.catalog.list_tokens().await?;
            Ok(v1::ListTokensResponse {
                tokens: records.iter().map(|record| admin::convert_token(record)).collect(),
            })
        })
        .await
    }

    async fn rotate_token(&self, request: Request<v1::TokenId>) -> CallResult<v1::RotateTokenResponse> {
        self.handle_call(request, |session, message| async move {
            session.authorize_cluster_admin()?;
            let issued = self.0.catalog.rotate_token(&message.id).await?.map(admin::convert_issued_token);
            Ok(v1::RotateTokenResponse { issued })
        })
        .await
    }

    async fn revoke_token(&self, request: Request<v1::TokenId>) -> CallResult<v1::RevokeTokenResponse> {
        self.handle_call(request, |session, message| async move {
            session.authorize_cluster_admin()?;
            Ok(v1::RevokeTokenResponse { revoked: self.0.catalog.revoke_token(&message.id).await? })
        })
        .await
    }
}
