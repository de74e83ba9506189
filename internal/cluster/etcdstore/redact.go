package etcdstore

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// loginField is the JSON name of every stored auth.Login, and passwordField that of its password.
const loginField, passwordField = "login", "password"

// redactResponse returns response without the password of any auth.Login. It modifies a copy, because watchers share their events.
func redactResponse(response any) (any, error) {
	if len(listPairsWithLogin(response)) == 0 {
		return response, nil
	}
	redacted := proto.Clone(response.(proto.Message))
	for _, pair := range listPairsWithLogin(redacted) {
		var document any
		decoder := json.NewDecoder(bytes.NewReader(pair.Value))
		decoder.UseNumber()
		err := decoder.Decode(&document)
		if err == nil {
			deletePasswords(document)
			pair.Value, err = json.Marshal(document)
		}
		if err != nil {
			return nil, fmt.Errorf("redact etcd key %s: %w", pair.Key, err)
		}
	}
	return redacted, nil
}

func listPairsWithLogin(response any) (pairs []*mvccpb.KeyValue) {
	switch response := response.(type) {
	case *pb.RangeResponse:
		pairs = append(pairs, response.GetKvs()...)
	case *pb.TxnResponse:
		for _, result := range response.GetResponses() {
			pairs = append(pairs, result.GetResponseRange().GetKvs()...)
		}
	case *pb.WatchResponse:
		for _, event := range response.GetEvents() {
			pairs = append(pairs, event.GetKv(), event.GetPrevKv())
		}
	}
	return slices.DeleteFunc(pairs, func(pair *mvccpb.KeyValue) bool {
		return !bytes.Contains(pair.GetValue(), []byte(`"`+loginField+`":`))
	})
}

// deletePasswords removes the password of each login in a decoded JSON document.
func deletePasswords(document any) {
	switch document := document.(type) {
	case []any:
		for _, element := range document {
			deletePasswords(element)
		}
	case map[string]any:
		if login, isObject := document[loginField].(map[string]any); isObject {
			delete(login, passwordField)
		}
		for _, member := range document {
			deletePasswords(member)
		}
	}
}
