// Commits, fails a check, reads, polls the feed and calls the administrative routes with the client of OpenAPI Generator's `go`.
package main

import (
	"context"
	"log"
	"os"

	"openapi"
)

func requireReply[Reply any](reply *Reply, _ any, err error) *Reply {
	if err != nil {
		log.Panic(err)
	}
	return reply
}

func requireEqual[Value comparable](actual Value, expected Value) {
	if actual != expected {
		log.Panicf("the value is %v, expected %v", actual, expected)
	}
}

func main() {
	address, token, database := os.Args[1], os.Args[2], os.Args[3]
	configuration := openapi.NewConfiguration()
	configuration.Host = address
	client := openapi.NewAPIClient(configuration).DefaultAPI
	ctx := context.WithValue(context.Background(), openapi.ContextAccessToken, token)

	// Neither number fits in 32 bits of its type.
	key := []openapi.KeyPart{{String: openapi.PtrString("gold")}, {Float64: openapi.PtrFloat64(16_777_217)}}
	amount := openapi.LargeInteger{Int64: openapi.PtrInt64(1 << 40)}
	bundle := openapi.Bundle{
		RequestId: "first",
		Checks:    []openapi.Check{{VersionstampCheck: &openapi.VersionstampCheck{Key: key}}},
		Mutations: []openapi.Mutation{{AddMutation: &openapi.AddMutation{Op: "add", Key: key, Amount: &amount}}},
	}
	outcome := requireReply(client.CommitBundle(ctx, database).Bundle(bundle).Execute())
	requireEqual(*outcome.Committed.Results[0].Value.Int.Int64, 1<<40)
	bundle.RequestId = "second"
	outcome = requireReply(client.CommitBundle(ctx, database).Bundle(bundle).Execute())
	requireEqual(outcome.Rejected.Reason, "check_failed")

	request := openapi.ReadRequest{
		Keys:   [][]openapi.KeyPart{key, key[:1]},
		Ranges: []openapi.ReadRequestRangesInner{{Prefix: key[:1], Limit: openapi.PtrInt64(5)}},
	}
	reply := requireReply(client.ReadEntries(ctx, database).ReadRequest(request).Execute())
	requireEqual(*reply.Entries[0].Key[1].Float64, 16_777_217)
	requireEqual(reply.Entries[1], nil)
	requireEqual(len(reply.Ranges[0].ReadReplyRangesInnerOneOf.Entries), 1)

	page := requireReply(client.GetChanges(ctx, database).After("0").Prefix(`["gold"]`).OmitEmpty(true).Execute())
	requireEqual(len(page.Events), 1)
	requireEqual(requireReply(client.DescribeDatabase(ctx, database).Execute()).Name, database)

	// A restored database has such sequence numbers, and this quota gives a max_request_bytes above 2^53.
	largeName := database + "-large"
	settings := openapi.NewSettings(requireReply(client.DescribeDatabase(ctx, database).Execute()).HomeRegion)
	settings.MaxSizeBytes = &openapi.LargeInteger{Int64: openapi.PtrInt64(1<<53 - 1)}
	settings.InitialSequence = &openapi.LargeInteger{Int64: openapi.PtrInt64(1 << 50)}
	requireEqual(requireReply(client.PutDatabase(ctx, largeName).Settings(*settings).Execute()).Created, true)
	requireEqual(requireReply(client.DescribeDatabase(ctx, largeName).Execute()).Name, largeName)
	request = openapi.ReadRequest{Consistency: openapi.PtrString("eventual"), MinSequence: settings.InitialSequence}
	requireEqual(*requireReply(client.ReadEntries(ctx, largeName).ReadRequest(request).Execute()).Sequence.Int64, 1<<50)

	requireEqual(len(requireReply(client.GetTopology(ctx).Execute()).Nodes), 1)
	nodeName := requireReply(client.GetNodeStatus(ctx).Execute()).Name
	requireEqual(requireReply(client.GetClusterStatus(ctx).Execute()).Nodes[0].Name, nodeName)
	requireEqual(requireReply(client.RankDatabases(ctx).Search(largeName).Execute()).Databases[0].Name, largeName)
	requireEqual(len(requireReply(client.ListDatabases(ctx).Limit(1).Execute()).Databases), 1)
	requireEqual(len(requireReply(client.ListTokens(ctx).Execute()).Tokens), 0)
	requireEqual(len(requireReply(client.ConfirmTokens(ctx).Execute()).UnconfirmedNodes), 0)
}
