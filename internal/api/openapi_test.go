package api

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
)

// loadDocument returns openapi.json with every object closed, so that an undocumented field fails validation.
var loadDocument = sync.OnceValues(func() (*openapi3.T, error) {
	document, err := openapi3.NewLoader().LoadFromData(openAPIDocument)
	if err != nil {
		return nil, err
	}
	for _, schema := range document.Components.Schemas {
		closeObjects(schema)
	}
	for _, path := range document.Paths.Map() {
		for _, operation := range path.Operations() {
			for _, response := range operation.Responses.Map() {
				for _, mediaType := range response.Value.Content {
					closeObjects(mediaType.Schema)
				}
			}
		}
	}
	return document, nil
})

var loadRouter = sync.OnceValues(func() (routers.Router, error) {
	document, err := loadDocument()
	if err != nil {
		return nil, err
	}
	return legacy.NewRouter(document) // It also validates the document.
})

func closeObjects(reference *openapi3.SchemaRef) {
	if reference == nil {
		return
	}
	schema := reference.Value
	if len(schema.Properties) > 0 && schema.AdditionalProperties.Has == nil {
		schema.AdditionalProperties.Has = new(false)
	}
	for _, child := range slices.Concat(slices.Collect(maps.Values(schema.Properties)), schema.OneOf, openapi3.SchemaRefs{schema.Items}) {
		closeObjects(child)
	}
}

// checkConformance validates the status, headers and body of response, if request is a documented operation.
func checkConformance(t *testing.T, request *http.Request, response *testResponse) {
	t.Helper()
	route, _, err := requireValue(loadRouter())(t).FindRoute(request)
	if err != nil {
		return
	}
	err = openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, Route: route},
		Status:                 response.status, Header: response.header, Body: io.NopCloser(bytes.NewReader(response.body)),
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	})
	if err != nil {
		t.Errorf("response %d to %s %s does not conform to openapi.json: %.600v", response.status, request.Method, request.URL, err)
	}
}

func TestOpenAPIListsEveryEndpointAndParameter(t *testing.T) {
	f := startFixture(t)
	served := f.sendRequest("GET /openapi.json", "", "Authorization", "").requireStatus(200)
	if !bytes.Equal(served.body, openAPIDocument) {
		t.Error("the served document is not openapi.json")
	}
	document, operationCount := requireValue(loadDocument())(t), 0
	for _, path := range document.Paths.Map() {
		operationCount += len(path.Operations())
	}
	expectEqual(t, "operation count", operationCount, len(f.server.listEndpoints()))
	for _, endpoint := range f.server.listEndpoints() {
		operation := document.Paths.Value(endpoint.path).GetOperation(endpoint.method)
		var names []string
		for _, parameter := range operation.Parameters {
			if parameter.Value.In == openapi3.ParameterInQuery {
				names = append(names, parameter.Value.Name)
			}
		}
		if !slices.Equal(names, endpoint.parameterNames) {
			t.Errorf("%s has the parameters %v, expected %v", operation.OperationID, names, endpoint.parameterNames)
		}
		expectEqual(t, operation.OperationID+" is public", operation.Security != nil, endpoint.role == rolePublic)
	}
	codes := document.Components.Schemas["Problem"].Value.Properties["code"].Value.Enum
	for code := range statusByCode {
		expectEqual(t, string(code)+" is documented", slices.Contains(codes, any(string(code))), true)
	}
}
